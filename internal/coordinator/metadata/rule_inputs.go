package metadata

import "encoding/json"

// RuleInputAgesKey names the document with the RuleInputAges, as JSON. It needs topology.ClusterVersion6.
const RuleInputAgesKey = "rule-input-ages"

// RuleInputAges holds, for each tenant with recording rules, the greatest age in milliseconds of a sample that one of their steps reads.
type RuleInputAges map[string]int64

// GetMaxRuleInputAge returns the greatest of the RuleInputAges, or 0 if there is no recording rule.
func (c *Catalog) GetMaxRuleInputAge() (maxAge int64) {
	var ages RuleInputAges
	_ = json.Unmarshal(c.Documents[RuleInputAgesKey].Value, &ages) // It stays empty if there is no document.
	for _, age := range ages {
		maxAge = max(maxAge, age)
	}
	return maxAge
}
