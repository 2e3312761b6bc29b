package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/shardline/shardline/internal/proto/feature"
)

const module = "github.com/shardline/shardline"

// build compiles today's source with the two changes to the table of kinds that docs/record-kinds.md asks for.
func build(ctx context.Context, program string) error {
	folder, err := exec.CommandContext(ctx, "go", "list", "-f", "{{.Dir}}", module+"/internal/proto/feature").Output()
	if err != nil {
		return err
	}
	table := filepath.Join(strings.TrimSpace(string(folder)), "feature.go")
	source, err := os.ReadFile(table)
	if err != nil {
		return err
	}
	const rows = "var kinds = map[wire.Kind]Rules{\n"
	changed := strings.NewReplacer(
		rows, rows+fmt.Sprintf("%d: {Level: Level, Retention: UntilExpiredOrDeleted},\n", laterKind),
		fmt.Sprint("const Level = ", feature.Level), fmt.Sprint("const Level = ", feature.Level+1),
	).Replace(string(source))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{table: program + ".go"}})
	if err := errors.Join(err, os.WriteFile(program+".go", []byte(changed), 0o600), os.WriteFile(program+".json", overlay, 0o600)); err != nil {
		return err
	}
	compile := exec.CommandContext(ctx, "go", "build", "-overlay", program+".json", "-o", program, module+"/cmd/shardline")
	compile.Stderr = os.Stderr
	return compile.Run()
}
