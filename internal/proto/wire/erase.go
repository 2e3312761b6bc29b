package wire

func (m *Erase) kind() isFrame_Kind  { return &Frame_Erase{m} }
func (m *Erased) kind() isFrame_Kind { return &Frame_Erased{m} }
