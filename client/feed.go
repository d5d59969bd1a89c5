package client

import (
	"context"
	"iter"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Feed yields all that a site saves, a page at a time, with no gap or repeat
// whichever servers fail. Keep each page's cursor with what you make of its entries,
// and start from that next time. A page may be empty. Unless the request asks to end
// once caught up, Feed ends only after one error: ctx's, or a final *tesselv1.Refusal.
func (c *Client) Feed(ctx context.Context, req *tesselv1.FollowFeedRequest) iter.Seq2[*tesselv1.FeedPage, error] {
	return func(yield func(*tesselv1.FeedPage, error) bool) { c.feedFollower(ctx).pages(req, yield) }
}

func (c *Client) feedFollower(ctx context.Context) *follower[tesselv1.FollowFeedRequest, tesselv1.FeedPage] {
	return &follower[tesselv1.FollowFeedRequest, tesselv1.FeedPage]{client: c, ctx: ctx, open: tesselv1.SubjectsClient.FollowFeed, advance: advanceFeed}
}

// advanceFeed returns no request after the last page.
func advanceFeed(req *tesselv1.FollowFeedRequest, page *tesselv1.FeedPage) (*tesselv1.FollowFeedRequest, error) {
	if req.UntilCaughtUp && page.CaughtUp {
		return nil, nil
	}
	req.Cursor = page.Cursor
	return req, nil
}
