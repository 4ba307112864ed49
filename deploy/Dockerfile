# From the top of the repository:
#   docker build -f deploy/Dockerfile -t steadycast .
#   docker build -f deploy/Dockerfile -t steadycast-camera --target camera .
#   docker build -f deploy/Dockerfile -t steadycast-gateway --target gateway .

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /steadycast ./cmd/steadycast && mkdir /state

FROM debian:stable-slim AS ffmpeg
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates ffmpeg && rm -rf /var/lib/apt/lists/*
COPY --from=build /steadycast /usr/local/bin/
USER 65534

FROM ffmpeg AS camera
ENTRYPOINT ["steadycast", "camera"]

FROM ffmpeg AS gateway
# For certificates, and for --record /state/recordings.
COPY --from=build --chown=65534 /state /state
ENV XDG_STATE_HOME=/state
EXPOSE 1935 9000/udp
ENTRYPOINT ["steadycast", "gateway"]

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
