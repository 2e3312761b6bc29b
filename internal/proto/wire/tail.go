package wire

// MaxTailBytes is the most that a Tail may ask for.
const MaxTailBytes = 512 << 10

func (m *Tail) kind() isFrame_Kind   { return &Frame_Tail{m} }
func (m *Tailed) kind() isFrame_Kind { return &Frame_Tailed{m} }

// MaxEarlierTerms bounds [TailPlace.Earlier].
const MaxEarlierTerms = 8

// IsBehindMerged reports whether a tail may have passed over a value, and has yet to get the write that replaced it.
func (m *TailPlace) IsBehindMerged() bool { return m.Stamp > 0 && m.Stamp < m.Merged.GetStamp() }
