package render

import (
	"encoding/base64"
	"fmt"
	"unicode/utf8"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// SubjectState gives a state whole, on the line after its position.
func SubjectState(s *tesselv1.SubjectState) string {
	heading := fmt.Sprintf("%s at position %d", Text(s.Subject), s.Position)
	if s.Provisional {
		heading += fmt.Sprintf(", provisional, with %d not yet saved", s.ProvisionalCount)
	}
	if !utf8.Valid(s.Data) {
		return heading + "\nbase64 " + base64.StdEncoding.EncodeToString(s.Data)
	}
	return heading + "\n" + JSONText(s.Data)
}
