package pb

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

// ExpireBy puts a page's times of expiry on its reader's wall clock, which shows now.
func (x *Inbox) ExpireBy(now time.Time) {
	if x.GetReadAtUnixMs() == 0 {
		return
	}
	skew := now.Sub(time.UnixMilli(x.ReadAtUnixMs))
	for _, item := range x.Items {
		if request := item.GetRequest(); request.GetExpires() != nil {
			request.Expires = timestamppb.New(request.Expires.AsTime().Add(skew))
		}
	}
	x.ReadAtUnixMs = 0
}
