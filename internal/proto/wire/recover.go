package wire

func (m *Recover) kind() isFrame_Kind   { return &Frame_Recover{m} }
func (m *Recovered) kind() isFrame_Kind { return &Frame_Recovered{m} }
