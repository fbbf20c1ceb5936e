package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/common/model"

	"panedb/internal/api"
	"panedb/internal/backup/repository"
	"panedb/internal/disk"
	"panedb/internal/rules/ruleset"
)

// ExportRules writes the alert and recording rules of a backup to outputDirectory, which must be empty or absent, and returns the files.
func ExportRules(ctx context.Context, options RestoreOptions, outputDirectory string, progress *Progress) (paths []string, err error) {
	if entries, _ := os.ReadDir(outputDirectory); len(entries) > 0 {
		return nil, fmt.Errorf("output directory %s is not empty", outputDirectory)
	}
	s, err := openTarget(ctx, api.Client{}, options.TargetOptions, progress)
	if err != nil {
		return nil, err
	}
	hasBackup, err := s.visitBackup(ctx, options.BackupID, func(ids []string) error { return s.checkNewestBackup(ctx, ids, "") }, func(_ context.Context, backup *repository.Manifest) (err error) {
		var definitions []ruleset.Definition
		if len(backup.Tenants) > 0 && len(backup.Tenants[0].Definitions) > 0 {
			err = json.Unmarshal(backup.Tenants[0].Definitions, &definitions)
		}
		if err == nil {
			paths, err = writeRuleFiles(outputDirectory, definitions)
		}
		return err
	})
	if err == nil && !hasBackup {
		err = ErrInvalid.Errorf("%s holds no backup with rule files", s.repository.Bucket)
	}
	return paths, err
}

// writeRuleFiles writes a file for each source file of definitions. Their names sort in the order of those.
func writeRuleFiles(directory string, definitions []ruleset.Definition) (paths []string, err error) {
	var sources []string
	groupsBySource := map[string][]ruleset.Group{}
	for _, d := range definitions {
		groups := groupsBySource[d.File]
		if len(groups) == 0 {
			sources = append(sources, d.File)
		}
		index := slices.IndexFunc(groups, func(group ruleset.Group) bool { return group.Name == d.Group })
		if index < 0 {
			index, groups = len(groups), append(groups, ruleset.Group{Name: d.Group, Interval: model.Duration(d.Interval), Limit: d.Limit})
			if d.QueryOffset != 0 {
				groups[index].QueryOffset = new(model.Duration(d.QueryOffset))
			}
		}
		rule := ruleset.GroupRule{Alert: d.Name, Expr: d.Expression, For: model.Duration(d.For), KeepFiringFor: model.Duration(d.KeepFiringFor), Labels: d.Labels, Annotations: d.Annotations}
		if d.IsRecording {
			rule.Alert, rule.Record = "", d.Name
		}
		groups[index].Rules = append(groups[index].Rules, rule)
		groupsBySource[d.File] = groups
	}
	err = disk.CreateDirectory(directory)
	for index, source := range sources {
		paths = append(paths, filepath.Join(directory, fmt.Sprintf("%04d-%s", index+1, filepath.Base(source))))
		if err == nil {
			err = disk.ReplaceFile(paths[index], ruleset.EncodeFile(groupsBySource[source]), disk.FileMode)
		}
	}
	return paths, err
}
