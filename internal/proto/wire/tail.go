package wire

// MaxTailBytes is the most that a Tail may ask for.
const MaxTailBytes = 512 << 10

func (m *Tail) kind() isFrame_Kind   { return &Frame_Tail{m} }
func (m *Tailed) kind() isFrame_Kind { return &Frame_Tailed{m} }
