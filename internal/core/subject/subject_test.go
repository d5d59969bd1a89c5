package subject_test

import (
	"regexp"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/subject"
)

func TestEachCharacterIsAllowedWhereItShouldBe(t *testing.T) {
	label := regexp.MustCompile(`^[A-Za-z0-9._-]+$`)
	for r := range rune(0x200) {
		text := "a" + string(r)
		require.Equal(t, label.MatchString(text), subject.CheckLabel("kind", text) == nil, "%q", text)
		require.Equal(t, !unicode.IsControl(r), subject.CheckText("name", text) == nil, "%q", text)
	}
	require.Error(t, subject.CheckText("name", "a\xff"))
}
