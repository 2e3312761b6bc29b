package wire

func (m *Partners) kind() isFrame_Kind   { return &Frame_Partners{m} }
func (m *Gateway) kind() isFrame_Kind    { return &Frame_Card{m} }
func (m *Gateways) kind() isFrame_Kind   { return &Frame_Gateways{m} }
func (m *Usage) kind() isFrame_Kind      { return &Frame_Usage{m} }
func (m *EarlyGrant) kind() isFrame_Kind { return &Frame_EarlyGrant{m} }

// Public returns what peers are told of a gateway, or nil for nil.
func (m *Gateway) Public() *Gateway {
	if m == nil {
		return nil
	}
	return &Gateway{Id: m.Id, Name: m.Name, Web: m.Web}
}
