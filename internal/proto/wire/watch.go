package wire

func (m *Watch) kind() isFrame_Kind     { return &Frame_Watch{m} }
func (m *Watched) kind() isFrame_Kind   { return &Frame_Watched{m} }
func (m *Summaries) kind() isFrame_Kind { return &Frame_Summaries{m} }
