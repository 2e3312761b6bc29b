package wire

func (m *Import) kind() isFrame_Kind   { return &Frame_Import{m} }
func (m *Imported) kind() isFrame_Kind { return &Frame_Imported{m} }
