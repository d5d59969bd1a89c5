package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Almost any text is a valid key, so a line that is misread imports some other key, and leaves the used one free.

const keysFileHelp = "The file has one key on each line, as the application chose it or as the outside system sees it: SITE/k/KEY, percent-encoded or not. " +
	"Write one that has a blank, a quote or any of ,;| as a JSON string. Keys that the runtime made are skipped."

// readKeys checks every line before any key is imported.
func (r *remote) readKeys(ctx context.Context, path, site string) (keys []string, _ error) {
	in, name, err := openInput(ctx, path, r.in)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	lines := bufio.NewScanner(transform.NewReader(in, encoding.BOMOverride(transform.Nop)))
	for number := 1; lines.Scan(); number++ {
		line := strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\uFEFF")) // Files may have been joined.
		if line == "" {
			continue
		}
		key, err := keyOnLine(line)
		if err == nil {
			_, err = subject.KeysMeant(site, key)
		}
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", name, number, err)
		}
		keys = append(keys, key)
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s has no keys", name)
	}
	return keys, nil
}

// keyOnLine takes a key in quotes as it is, which is also how a target with quote_key is sent it.
func keyOnLine(line string) (key string, _ error) {
	if !utf8.ValidString(line) || strings.ContainsRune(line, utf8.RuneError) {
		return "", fmt.Errorf("%.100q is not in UTF-8", line)
	}
	if line[0] == '"' && json.Unmarshal([]byte(line), &key) == nil {
		return key, nil
	}
	for _, c := range line {
		if strings.ContainsRune(",;|`", c) || unicode.In(c, unicode.White_Space, unicode.Quotation_Mark) || !unicode.IsGraphic(c) {
			return "", fmt.Errorf("%.100q has %+q, so it may be more than a key; leave one key on each line and nothing else, or write this one as a JSON string if all of it is the key", line, c)
		}
	}
	return line, nil
}
