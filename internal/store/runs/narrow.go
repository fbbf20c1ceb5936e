package runs

// NarrowRun is the low 32 bits of the bounds of a Run, as files hold them.
type NarrowRun struct{ Start, End uint32 }

// ToNarrow drops the high 32 bits of the bounds.
func (r Run) ToNarrow() NarrowRun { return NarrowRun{uint32(r.Start), uint32(r.End)} }

// ToWide returns the Run whose high bits are 0.
func (r NarrowRun) ToWide() Run { return Run{uint64(r.Start), uint64(r.End)} }

// FromNarrow applies ToWide to each run.
func FromNarrow(narrow []NarrowRun) (list List) {
	for _, run := range narrow {
		list = append(list, run.ToWide())
	}
	return list
}
