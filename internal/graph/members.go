package graph

import (
	"sync"

	"panedb/internal/sliceutil"
)

// memberBuffer is the scratch space of one stepUpdate.
type memberBuffer struct {
	members []member
	// Unless it is empty, the members of group g are members[offsets[g]:offsets[g+1]].
	offsets []int32
}

var memberBuffers = sync.Pool{New: func() any { return new(memberBuffer) }}

// sortMembers lists the members of all groups with a counting sort. Following the list of a
// large group would take a cache miss for each row.
func (g *grouping) sortMembers(update *stepUpdate) {
	buffer, pages := update.buffer, update.inputs[0].pages
	offsets := sliceutil.Resize(buffer.offsets, g.getGroupCount()+2)
	clear(offsets)
	for index, current := range pages {
		for offset := range iterateBits(current.mask) {
			offsets[g.groups[getRow(index, offset)]+2]++
		}
	}
	for i := 2; i < len(offsets); i++ {
		offsets[i] += offsets[i-1]
	}
	members := sliceutil.Resize(buffer.members, int(offsets[len(offsets)-1]))
	for index, current := range pages {
		values := current.getValues()
		for offset := range iterateBits(current.mask) {
			row := getRow(index, offset)
			next := &offsets[g.groups[row]+1]
			members[*next] = member{row, values[offset]}
			*next++
		}
	}
	buffer.members, buffer.offsets = members, offsets
}

// listGroupMembers returns the rows of a group that have a point, until its next call. The caller may modify them.
func (g *grouping) listGroupMembers(group int32, update *stepUpdate) []member {
	buffer := update.buffer
	if len(buffer.offsets) > 0 {
		return buffer.members[buffer.offsets[group]:buffer.offsets[group+1]]
	}
	buffer.members = g.listMembers(buffer.members, group, update.inputs[0])
	return buffer.members
}
