package rules

import (
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"panedb/internal/query"
)

// getToken is equal on all nodes, and stays valid while the group exists.
func (g GroupStatus) getToken() string {
	return strconv.FormatUint(xxh3.HashString(g.File+"\xff"+g.Name), 16)
}

// selectPage applies the GroupToken and GroupLimit of filter.
func (l RuleList) selectPage(filter Filter) (RuleList, error) {
	if filter.GroupToken != "" {
		first := slices.IndexFunc(l.Groups, func(group GroupStatus) bool { return group.getToken() == filter.GroupToken })
		if first < 0 {
			return RuleList{}, query.ErrInvalidRequest.Errorf(`invalid parameter "group_next_token": no group has the token %.100q; the rules may have changed`, filter.GroupToken)
		}
		l.Groups = l.Groups[first:]
	}
	if filter.GroupLimit > 0 && len(l.Groups) > filter.GroupLimit {
		l.Groups, l.GroupNextToken = l.Groups[:filter.GroupLimit], l.Groups[filter.GroupLimit].getToken()
	}
	return l, nil
}
