package personal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

const nonceBytes, tagBytes = 12, 16

// Key is one person's secret. Its first half is for AES-256-GCM, and its second makes the nonces.
type Key [64]byte

func (k *Key) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(k[:32]) // Only another size fails.
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // GODEBUG=fips140=only forbids chosen nonces.
	}
	return gcm
}

// nonce depends on the text too, so an id that is used for two texts does not repeat a nonce, which would break GCM.
func (k *Key) nonce(requestID, text string) []byte {
	mac := hmac.New(sha256.New, k[32:])
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(len(requestID))))
	mac.Write([]byte(requestID + text))
	return mac.Sum(nil)[:nonceBytes]
}
