package fleet

import (
	"fmt"
	"slices"
)

const (
	// MemberLabel is the label that names the fleet of a series, if there are many.
	MemberLabel = "fleet"
	// MaxMembers is the number of fleets that the fixed-width value of MemberLabel can name.
	MaxMembers = 100
)

// newUnion builds config.MemberCount fleets, and returns one that has the targets of them all.
func newUnion(config Config) (*Fleet, error) {
	members, targets := make([]*Fleet, config.MemberCount), make([][]Target, config.MemberCount)
	for index := range members {
		own := config
		own.Seed, own.MemberCount = Hash(Hash(config.Seed, 15), uint64(index)), 0
		own.memberIndex, own.memberName = index, FormatMemberName(index)
		member, err := New(own)
		if err != nil {
			return nil, err
		}
		members[index], targets[index] = member, member.Targets
	}
	union := &Fleet{
		Config: config, Members: members, Targets: slices.Concat(targets...),
		GroupLabels: append(slices.Clone(members[0].GroupLabels), MemberLabel), layouts: members[0].layouts, // Layouts do not depend on the seed.
	}
	union.Interval = members[0].Interval
	firstIndex, senderCount := 0, 0
	for _, member := range members {
		member.Targets, member.layouts = union.Targets[firstIndex:][:len(member.Targets)], union.layouts
		firstSender := senderCount
		for index := range member.Targets {
			t := &member.Targets[index]
			t.Index, t.Sender, t.layout = firstIndex+index, firstSender+t.Sender, union.layouts[t.layout.index]
			t.MemberIndex = member.memberIndex
			t.identity.fields[memberField[0]] = member.memberName
			senderCount = max(senderCount, t.Sender+1)
		}
		firstIndex += len(member.Targets)
		union.MachineCount += member.MachineCount
	}
	return union, nil
}

// FormatMemberName returns the value of MemberLabel in the member at index.
func FormatMemberName(index int) string { return fmt.Sprintf("fleet-%02d", index) }

// GetMemberName returns the value of MemberLabel in a member of a union, and otherwise "".
func (f *Fleet) GetMemberName() string { return f.memberName }
