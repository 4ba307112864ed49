# From the top of the repository:
#   docker build -f deploy/Dockerfile -t steadycast .
#   docker build -f deploy/Dockerfile -t steadycast-camera --target camera .

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /steadycast ./cmd/steadycast && mkdir /state

FROM debian:stable-slim AS camera
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates ffmpeg && rm -rf /var/lib/apt/lists/*
COPY --from=build /steadycast /usr/local/bin/
USER 65534
ENTRYPOINT ["steadycast", "camera"]

FROM scratch AS relay
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /steadycast /
# A new volume that is mounted here takes this owner.
COPY --from=build --chown=65534 /state /state
USER 65534
ENV XDG_STATE_HOME=/state
EXPOSE 8080 8189 8189/udp
ENTRYPOINT ["/steadycast"]
CMD ["relay"]
