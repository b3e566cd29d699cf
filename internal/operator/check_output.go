package operator

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"pathfrost.org/pathfrost/internal/cluster"
)

// maxNamedSubjects of the nodes that share a finding are named.
const maxNamedSubjects = 5

// checkResult is one line of the output of Check.
type checkResult struct{ verdict, subject, name, detail string }

func newCheckResult(finished check, detail string, failure error) checkResult {
	if failure != nil {
		detail = strings.ReplaceAll(failure.Error(), "\n", "; ")
	}
	return checkResult{getVerdict(failure), finished.subject, finished.name, removeControlCharacters(detail)}
}

// writeCheckResults adds totals by group if needsGroups. Beyond maxListedNodes it omits the checks that passed,
// and joins those with the same finding.
func writeCheckResults(output io.Writer, results []checkResult, manifest *cluster.Manifest) error {
	counts := checkCounts{}
	for _, result := range results {
		name, _, _ := strings.Cut(result.subject, " ")
		if node, isNode := manifest.FindNode(name); isNode {
			counts.addVerdict(getGroup(node), result.verdict)
		} else {
			counts.addVerdict(Group{Role: "other"}, result.verdict)
		}
	}
	if len(manifest.Nodes) > maxListedNodes {
		results = joinFindings(results)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", result.verdict, result.subject, result.name, result.detail)
	}
	if needsGroups(manifest.Nodes) {
		counts.writeTable(table)
	}
	return table.Flush()
}

// joinFindings returns one result for each distinct warning or failure.
func joinFindings(results []checkResult) (findings []checkResult) {
	subjects := map[checkResult][]string{}
	for _, result := range slices.DeleteFunc(slices.Clone(results), func(result checkResult) bool { return result.verdict == verdictPassed }) {
		finding := checkResult{verdict: result.verdict, name: result.name, detail: result.detail}
		if subjects[finding] = append(subjects[finding], result.subject); len(subjects[finding]) == 1 {
			findings = append(findings, finding)
		}
	}
	for index, finding := range findings {
		names := subjects[finding]
		findings[index].subject = strings.Join(names[:min(len(names), maxNamedSubjects)], ", ")
		if len(names) > maxNamedSubjects {
			findings[index].subject += fmt.Sprintf(" and %d more", len(names)-maxNamedSubjects)
		}
	}
	return findings
}
