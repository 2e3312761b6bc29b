package wire

func (m *Rejected) kind() isFrame_Kind { return &Frame_Rejected{m} }
