module flatlog.internal/flatlog.git/clients/go/flatlog

go 1.19
