package netmap

import "cmp"

// Budgets are the limits that a map may leave out. Zero stands for the default.
type Budgets struct {
	// ChannelDeliveryRate bounds a channel's bytes a second times its audience.
	ChannelDeliveryRate int `json:"channel_delivery_rate,omitempty"`
}

// DeliveryRate returns ChannelDeliveryRate or its default.
func (b Budgets) DeliveryRate() int { return cmp.Or(b.ChannelDeliveryRate, 256<<20) }
