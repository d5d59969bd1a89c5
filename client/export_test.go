package client

// Reviews is how often the client has looked at a call that was waiting.
func (c *Client) Reviews() int {
	c.mu.Lock()
	defer c.unlock()
	return c.reviews
}
