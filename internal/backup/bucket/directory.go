package bucket

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"panedb/internal/disk"
)

// directory has a file for each object. An interrupted Put leaves an object whose key is its own, a dot, and a random suffix.
type directory string

func (d directory) String() string { return string(d) }

func (d directory) getPath(key string) string {
	return filepath.Join(string(d), filepath.FromSlash(key))
}

func classifyFileError(err error) error {
	if err == nil {
		return nil
	}
	return ErrRefused.Errorf("%w", err)
}

func (d directory) Put(_ context.Context, key string, content []byte) error {
	path := d.getPath(key)
	if err := disk.CreateDirectory(filepath.Dir(path)); err != nil {
		return classifyFileError(err)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return classifyFileError(err)
	}
	_, err = file.Write(content)
	if err = errors.Join(err, disk.SyncFile(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return classifyFileError(errors.Join(err, os.Remove(file.Name())))
	}
	return classifyFileError(disk.SyncDirectory(filepath.Dir(path)))
}

func (d directory) Get(_ context.Context, key string, buffer []byte) ([]byte, error) {
	file, err := os.Open(d.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound.Errorf("%s does not exist", d.getPath(key))
	} else if err != nil {
		return nil, classifyFileError(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		buffer, err = appendContent(buffer, file, info.Size())
	}
	return buffer, classifyFileError(err)
}

func (d directory) List(_ context.Context, prefix, _ string) (objects []Object, nextToken string, err error) {
	err = fs.WalkDir(os.DirFS(d.getPath(prefix)), ".", func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && !entry.IsDir() {
			info, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if info != nil {
			objects = append(objects, Object{Key: prefix + name, Size: info.Size(), ModifiedAt: info.ModTime()})
		}
		return err
	})
	if err != nil {
		return nil, "", ErrRefused.Errorf("list %s: %w", d.getPath(prefix), err)
	}
	return objects, "", nil
}

func (d directory) Delete(_ context.Context, key string) error {
	err := os.Remove(d.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = disk.SyncDirectory(filepath.Dir(d.getPath(key)))
	}
	return classifyFileError(err)
}
