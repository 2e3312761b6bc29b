package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The statements below are what keys sign. Each begins with its own label and the network's key,
// so that a signature never serves another purpose or network.

func statement(label string, network identity.Key, channel string) []byte {
	text := append(make([]byte, 0, 256), label...)
	text = append(append(text, 0), network[:]...)
	return append(append(text, byte(len(channel))), channel...)
}

// SealStatement is what a bridge signs to vouch for a channel up to a run's end.
func SealStatement(network identity.Key, channel string, epoch uint32, run Run) []byte {
	text := binary.BigEndian.AppendUint32(statement("shardline seal", network, channel), epoch)
	hash := run.Hash()
	return append(binary.BigEndian.AppendUint64(text, run.Through()), hash[:]...)
}

// TicketStatement is what a bridge signs to let a peer read a channel from relays.
func TicketStatement(network identity.Key, channel string, shard uint32, holder identity.Key, expiresMs int64) []byte {
	text := binary.BigEndian.AppendUint32(statement("shardline ticket", network, channel), shard)
	return binary.BigEndian.AppendUint64(append(text, holder[:]...), uint64(expiresMs))
}

// SendStatement is what a sender signs. It is the same for every attempt of a send.
func SendStatement(network identity.Key, send *wire.Content) []byte {
	var label string
	switch send.Kind {
	case wire.Kind_KIND_POST:
		label = "shardline send"
	case wire.Kind_KIND_DELETION:
		label = "shardline delete"
	default:
		label = "shardline kind " + strconv.Itoa(int(send.Kind))
	}
	text := append(statement(label, network, send.Channel), byte(len(send.Key)))
	salted := sha256.New()
	salted.Write(send.Salt)
	salted.Write(send.Payload)
	return append(salted.Sum(append(text, send.Key...)), send.ActsFor()...)
}

// ReceiptStatement is what a bridge signs to say that an attempt for an epoch was saved.
// The sender's signature stands for the network and the send. It leaves out the later writes, so an answer that rests on those has them.
func ReceiptStatement(sendSignature []byte, epoch uint32, ack *wire.Ack, later ...*wire.LaterWrite) []byte {
	text := binary.BigEndian.AppendUint32(append([]byte("shardline receipt\x00"), sendSignature...), epoch)
	parts := append([]string{string(ack.Id)}, ack.SavedBy...)
	if ack.Overtaken {
		// No bridge has an empty name.
		parts = append(parts, "")
		for _, write := range later {
			parts = append(parts, write.Key, string(slices.Concat(write.Salts...)))
		}
	}
	for _, part := range parts {
		text = append(binary.BigEndian.AppendUint32(text, uint32(len(part))), part...)
	}
	return text
}

// ErasuresStatement is what the network's key signs to give a bridge some erasures.
func ErasuresStatement(network identity.Key, erasures []*wire.Erasure) []byte {
	text := statement("shardline erasures", network, "")
	for _, e := range erasures {
		text = append(binary.AppendUvarint(text, uint64(len(e.User))), e.User...)
		text = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(text, e.Shard), e.Epoch)
		text = binary.BigEndian.AppendUint64(text, uint64(e.ThroughMs))
	}
	return text
}
