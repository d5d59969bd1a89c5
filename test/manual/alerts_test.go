package manual

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryAlertLinksToTheSectionOfTheRunbookThatNamesIt(t *testing.T) {
	const runbook = "docs/runbook.md"
	named, linked := map[string][]string{}, map[string][]string{}
	for _, section := range strings.Split(read(t, runbook), "\n## ")[1:] {
		for _, alert := range matches("`(Tessel[A-Z]\\w+)`", strings.Join(matches(`(?m)^Alerts?: (.*)`, section), " ")) {
			named[alert] = append(named[alert], runbook+"#"+anchors("## " + section)[0])
		}
	}
	for _, rule := range strings.Split(read(t, "deploy/alerts.yml"), "- alert: ")[1:] {
		linked[strings.Fields(rule)[0]] = matches(`runbook: "(.*?)"`, rule)
	}
	require.NotEmpty(t, linked)
	assert.Equal(t, named, linked)
}
