package wire

func (m *Token) kind() isFrame_Kind { return &Frame_Token{m} }

func (m *Confirmed) kind() isFrame_Kind { return &Frame_Confirmed{m} }
