package commitment

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// A token's text is this prefix, and then in base64url the parts of its commitment that name one call, with a checksum.
// Without that, one which a target had cut short could name another call.
const tokenPrefix = "t1."

// TokenOf returns the text for a commitment's present release, or "" unless that is of a long action.
func TokenOf(c *tesselv1.Commitment) string {
	if c.ReportWithinMs == 0 {
		return ""
	}
	release := c.Release
	if checkProvesNoWork(c) {
		release = new(tesselv1.Release) // A report with a check's token is shown, and settles nothing.
	}
	raw, _ := (&tesselv1.Commitment{Subject: c.Subject, Id: c.Id, FreshKeys: c.FreshKeys, Release: release}).MarshalVT() // It cannot fail.
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)))
}

var errToken = errors.New("token is not one that a call gave, or is not whole")

// ParseToken undoes TokenOf. It checks neither the subject nor the id.
func ParseToken(text string) (owner, id string, _ *tesselv1.Token, _ error) {
	encoded, prefixed := strings.CutPrefix(text, tokenPrefix)
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	end, c := len(raw)-crc32.Size, new(tesselv1.Commitment)
	if !prefixed || err != nil || end < 0 || binary.BigEndian.Uint32(raw[end:]) != crc32.ChecksumIEEE(raw[:end]) || c.UnmarshalVT(raw[:end]) != nil || c.Release == nil {
		return "", "", nil, errToken
	}
	// A decoded message keeps the fields that it does not know, which must not reach a journal.
	release := &tesselv1.Release{Run: c.Release.Run, Epoch: c.Release.Epoch, Position: c.Release.Position}
	return c.Subject, c.Id, &tesselv1.Token{Release: release, FreshKeys: c.FreshKeys}, nil
}
