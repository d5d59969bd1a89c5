// Package archive is an object store, which holds a site's sealed history and its backups outside its servers.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
)

// What a store that answers can say of an object. Any other error means that the store is out of reach for now.
var (
	ErrMissing = errors.New("the object is missing")
	ErrDamaged = errors.New("the object is damaged")
)

// Store holds objects by name. A name is a path with slashes. Every call returns once its context ends.
type Store interface {
	// Put writes an object durably, in place of any of that name. A reader sees all of it or none.
	Put(ctx context.Context, name string, content *io.SectionReader) error
	// Get returns up to length bytes from an offset, and fewer only at the object's end.
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List gives the objects directly in a folder, in any order.
	List(ctx context.Context, folder string) iter.Seq2[Object, error]
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
	// String names the store for people, with no secret.
	String() string
}

// Object is an entry of a listing. Its name leaves out the folder.
type Object struct {
	Name string
	Size int64
}

// rangeBytes is how much of a large object is read with one call.
const rangeBytes = 4 << 20

// Hash is the SHA-256 of an object's bytes.
type Hash = [sha256.Size]byte

// IsBad reports whether an error shows that an object is missing or damaged.
func IsBad(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

// Copy writes out a whole object, and fails unless it has this size and hash. So what it wrote counts only if it succeeds.
func Copy(ctx context.Context, from Store, name string, size int64, hash Hash, to io.Writer) error {
	sum, read := sha256.New(), int64(0)
	for ended := false; !ended && read <= size; {
		// One byte more shows an object that is too long.
		length := min(rangeBytes, size+1-read)
		data, err := from.Get(ctx, name, read, length)
		if err != nil {
			return err
		}
		if _, err := io.MultiWriter(sum, to).Write(data); err != nil {
			return err
		}
		read, ended = read+int64(len(data)), int64(len(data)) < length
	}
	if read != size || Hash(sum.Sum(nil)) != hash {
		return fmt.Errorf("%s: %w: its size or hash is not what was written", name, ErrDamaged)
	}
	return nil
}

// PutChecked writes an object, and reads all of it back.
func PutChecked(ctx context.Context, to Store, name string, content *io.SectionReader, hash Hash) error {
	if err := to.Put(ctx, name, content); err != nil {
		return err
	}
	return Copy(ctx, to, name, content.Size(), hash, io.Discard)
}

// PutBytes is PutChecked for content that is in memory.
func PutBytes(ctx context.Context, to Store, name string, data []byte) error {
	return PutChecked(ctx, to, name, Bytes(data), sha256.Sum256(data))
}

// Bytes is content that is in memory.
func Bytes(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}
